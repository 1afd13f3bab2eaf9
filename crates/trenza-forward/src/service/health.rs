//! A service's `health_check`: an HTTP GET that must answer with a 2xx status.

use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::{Client, Url};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A pause of 1.5 s fails no request.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// One failure is not enough, because a pause of this process can cause it.
const FAILURE_THRESHOLD: u32 = 2;

/// Requests `url` until it is cancelled, and passes each verdict to `record_verdict`.
pub async fn run_checks(url: Url, record_verdict: impl Fn(Result<()>)) {
    let (mut client, mut failure_count) = (None, 0);
    loop {
        let result = send_request(&mut client, &url).await;
        failure_count = match result {
            Ok(()) => 0,
            Err(_) => FAILURE_THRESHOLD.min(failure_count + 1),
        };
        if result.is_ok() || failure_count == FAILURE_THRESHOLD {
            record_verdict(result);
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

async fn send_request(client: &mut Option<Client>, url: &Url) -> Result<()> {
    let client = match client {
        Some(client) => client,
        None => client.insert(build_client(url)?),
    };
    // The URL may hold a secret, and the error is logged.
    let response = client.get(url.clone()).send().await;
    let status = response.map_err(reqwest::Error::without_url)?.status();
    ensure!(status.is_success(), "HTTP status {status}");
    Ok(())
}

fn build_client(url: &Url) -> reqwest::Result<Client> {
    // Each request has its own connection, so that it also tests the service's accept loop.
    let builder = Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
        .pool_max_idle_per_host(0)
        .timeout(REQUEST_TIMEOUT);
    match url.scheme() {
        // Plain HTTP must work on a host without a CA bundle.
        "http" => builder.tls_certs_only([]).build(),
        _ => builder.build(),
    }
}
