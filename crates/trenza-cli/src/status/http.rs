//! The read-only HTTP server on `metrics_listen`: metrics, health checks and the fleet page.

mod connections;
#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::{Query, State};
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{Html, IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tracing::{info, warn};
use trenza_linux::listener::{bind_tcp_listener, create_tcp_socket};
use trenza_wire::status::{NodeStatus, Status, VehicleState, VehicleStatus, count_vehicles};

use crate::control::StatusSource;
use crate::status::metrics;

/// Vehicles in one answer, so that the page's cost does not grow with the fleet.
const PAGE_LENGTH: usize = 100;
const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Source = Arc<dyn StatusSource>;

/// Binds `address` if it is set, and replaces it with the bound address.
pub fn bind_listener(address: &mut Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else {
        return Ok(None);
    };
    let listener =
        create_tcp_socket(*address).and_then(|socket| bind_tcp_listener(socket, *address));
    let listener = listener.with_context(|| format!("cannot bind metrics_listen {address}"))?;
    *address = listener.local_addr()?;
    info!(url = format!("http://{address}/"), "serving metrics");
    if !address.ip().is_loopback() {
        warn!(%address, "metrics_listen has no authentication and is not a loopback address");
    }
    Ok(Some(listener))
}

pub fn spawn_server(listener: Option<TcpListener>, source: Source) {
    let Some(listener) = listener else { return };
    let asset = |content_type, body: &'static str| {
        get(move || async move { ([(CONTENT_TYPE, content_type)], body) })
    };
    let router = Router::new()
        .route("/", get(serve_page))
        .route(
            "/fleet.js",
            asset("text/javascript", include_str!("page/fleet.js")),
        )
        .route(
            "/render.js",
            asset("text/javascript", include_str!("page/render.js")),
        )
        .route(
            "/fleet.css",
            asset("text/css", include_str!("page/fleet.css")),
        )
        .route("/fleet.json", get(serve_fleet))
        .route("/status.json", get(serve_status))
        .route("/metrics", get(serve_metrics))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(serve_readiness))
        .with_state(source);
    tokio::spawn(connections::serve_connections(listener, router));
}

async fn serve_page(State(source): State<Source>) -> Response {
    if !matches!(source.get_status(), Status::Gateway(_)) {
        return Redirect::temporary("status.json").into_response();
    }
    let policy = [(CONTENT_SECURITY_POLICY, "default-src 'self'")];
    (policy, Html(include_str!("page/fleet.html"))).into_response()
}

async fn serve_status(State(source): State<Source>) -> Json<Status> {
    Json(source.get_status())
}

async fn serve_metrics(State(source): State<Source>) -> Response {
    match metrics::encode_metrics(source.get_status()) {
        Ok(text) => ([(CONTENT_TYPE, OPENMETRICS)], text).into_response(),
        Err(_) => StatusCode::INTERNAL_SERVER_ERROR.into_response(),
    }
}

async fn serve_readiness(State(source): State<Source>) -> (StatusCode, &'static str) {
    match source.get_status().is_ready() {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct FleetQuery {
    /// Part of a vehicle's name, in any case.
    filter: String,
    /// Counted from 0.
    page: usize,
}

#[derive(Serialize)]
struct FleetPage<'a> {
    node_id: u16,
    draining: bool,
    time_ms: i64,
    nodes: &'a [NodeStatus],
    counts: Vec<(VehicleState, usize)>,
    match_count: usize,
    page: usize,
    page_count: usize,
    vehicles: &'a [&'a VehicleStatus],
}

async fn serve_fleet(State(source): State<Source>, Query(query): Query<FleetQuery>) -> Response {
    let Status::Gateway(gateway) = source.get_status() else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let filter = query.filter.trim().to_lowercase();
    let vehicles = gateway.vehicles.iter();
    let matches: Vec<_> = (vehicles.filter(|v| v.name.to_lowercase().contains(&filter))).collect();
    let page_count = matches.len().div_ceil(PAGE_LENGTH).max(1);
    let page = query.page.min(page_count - 1);
    Json(FleetPage {
        node_id: gateway.node_id,
        draining: gateway.draining,
        time_ms: gateway.time_ms,
        nodes: &gateway.nodes,
        counts: count_vehicles(gateway.vehicles.iter()).collect(),
        match_count: matches.len(),
        page,
        page_count,
        vehicles: matches.chunks(PAGE_LENGTH).nth(page).unwrap_or_default(),
    })
    .into_response()
}
