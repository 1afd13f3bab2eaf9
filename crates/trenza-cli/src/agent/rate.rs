//! `GET /rate`: the rate at which an encoder should send.

use std::time::Duration;

use axum::extract::{Query, State};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use trenza::Endpoint;

use crate::config::ClassName;

/// The available rate leaves room to drain the present queue within this time.
const DRAIN_TIME: Duration = Duration::from_secs(1);
/// The share of the capacity that is available behind any queue, so that 0 means that no link works.
const MIN_AVAILABLE_SHARE: f64 = 0.1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RateQuery {
    /// By default `video`.
    class: Option<ClassName>,
}

#[derive(Debug, Serialize)]
struct RateAnswer {
    available_bit_s: u64,
    queue_delay_ms: u64,
}

pub fn create_router(endpoint: &Endpoint) -> Router {
    (Router::new().route("/rate", get(serve_rate))).with_state(endpoint.clone())
}

async fn serve_rate(
    State(endpoint): State<Endpoint>,
    Query(query): Query<RateQuery>,
) -> Json<RateAnswer> {
    let capacity = endpoint.measure_capacity(query.class.unwrap_or(ClassName::Video).into());
    let share = (1.0 - capacity.queue_delay.div_duration_f64(DRAIN_TIME)).max(MIN_AVAILABLE_SHARE);
    Json(RateAnswer {
        available_bit_s: (8.0 * capacity.rate as f64 * share) as u64,
        queue_delay_ms: capacity.queue_delay.as_millis() as u64,
    })
}
