//! A headless Chromium, controlled through WebDriver.

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::process::{Command, Stdio};

use base64::prelude::{BASE64_STANDARD, Engine};
use reqwest::Method;
use serde_json::{Value, json};
use trenza_testbed::{Process, wait_for};

pub struct Browser {
    client: reqwest::Client,
    runtime: tokio::runtime::Runtime,
    session_url: String,
    _driver: Process,
    _port_reservation: TcpListener,
}

impl Browser {
    pub fn start() -> Self {
        // With port 0, the driver picks an ephemeral IPv6 port, and exits if IPv4 has it in use.
        let reserve_port = |port| Some((port, TcpListener::bind(("127.0.0.2", port)).ok()?));
        let (port, port_reservation) = (32000..32100).find_map(reserve_port).unwrap();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).stdout(Stdio::piped());
        let mut driver = Process::spawn(&mut command).unwrap();
        let mut lines = BufReader::new(driver.0.stdout.as_mut().unwrap()).lines();
        let has_started = lines.any(|line| line.unwrap().contains("started successfully"));
        assert!(has_started, "chromedriver has not started on port {port}");
        let mut browser = Self {
            client: reqwest::Client::builder().no_proxy().build().unwrap(),
            runtime: tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap(),
            session_url: format!("http://127.0.0.1:{port}/session"),
            _driver: driver,
            _port_reservation: port_reservation,
        };
        // With a pipe, Chromium ends when its driver is killed. The rules keep it on loopback.
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--remote-debugging-pipe",
            "--no-proxy-server",
            "--disable-component-update",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*",
        ];
        arguments.extend(
            rustix::process::geteuid()
                .is_root()
                .then_some("--no-sandbox"),
        );
        let options = json!({"alwaysMatch": {"goog:chromeOptions": {"args": arguments}}});
        let session = browser.post_command("", json!({"capabilities": options}));
        browser.session_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser.set_width(1400);
        browser
    }

    pub fn open_page(&self, address: SocketAddr) {
        self.post_command("/url", json!({"url": format!("http://{address}/")}));
    }

    pub fn set_width(&self, width: u32) {
        let metrics =
            json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        let command = json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics});
        self.post_command("/goog/cdp/execute", command);
    }

    pub fn run_script(&self, script: &str) -> Value {
        self.post_command("/execute/sync", json!({"script": script, "args": []}))
    }

    /// The visible text of each element that matches the CSS `selector`.
    pub fn list_texts(&self, selector: &str) -> Vec<String> {
        let script =
            format!("return [...document.querySelectorAll('{selector}')].map(e => e.innerText)");
        serde_json::from_value(self.run_script(&script)).unwrap()
    }

    /// Waits until the elements of `selector` are as many as `expected`, and each contains its texts.
    #[track_caller]
    pub fn wait_for_texts(&self, selector: &str, expected: &[&[&str]]) {
        let mut texts = Vec::new();
        let result = wait_for("the page", || {
            texts = self.list_texts(selector);
            let mut pairs = texts.iter().zip(expected);
            let is_match = pairs.all(|(text, parts)| parts.iter().all(|part| text.contains(part)));
            Ok((is_match && texts.len() == expected.len()).then_some(()))
        });
        assert!(result.is_ok(), "expected {expected:?} in {texts:#?}");
    }

    pub fn click_element(&self, xpath: &str) {
        self.post_command(&format!("{}/click", self.find_element(xpath)), json!({}));
    }

    pub fn type_text(&self, xpath: &str, text: &str) {
        self.post_command(
            &format!("{}/value", self.find_element(xpath)),
            json!({"text": text}),
        );
    }

    /// Saves `name`.png in the directory `TRENZA_SCREENSHOT_DIRECTORY`, if that is set.
    pub fn save_screenshot(&self, name: &str) {
        if let Ok(directory) = std::env::var("TRENZA_SCREENSHOT_DIRECTORY") {
            let command = json!({"cmd": "Page.captureScreenshot", "params": {}});
            let answer = self.post_command("/goog/cdp/execute", command);
            let image = BASE64_STANDARD.decode(answer["data"].as_str().unwrap());
            std::fs::write(format!("{directory}/{name}.png"), image.unwrap()).unwrap();
        }
    }

    /// Returns the element's path in the session.
    fn find_element(&self, xpath: &str) -> String {
        let element = self.post_command("/element", json!({"using": "xpath", "value": xpath}));
        let id = element.as_object().unwrap().values().next().unwrap();
        format!("/element/{}", id.as_str().unwrap())
    }

    fn post_command(&self, path: &str, body: Value) -> Value {
        let answer = self.send_request(Method::POST, path, body).unwrap();
        let value = serde_json::from_slice::<Value>(&answer).unwrap()["value"].take();
        assert!(value.get("error").is_none(), "{path}: {value:#}");
        value
    }

    fn send_request(
        &self,
        method: Method,
        path: &str,
        body: Value,
    ) -> reqwest::Result<bytes::Bytes> {
        let request = self
            .client
            .request(method, format!("{}{path}", self.session_url));
        (self.runtime)
            .block_on(async { request.body(body.to_string()).send().await?.bytes().await })
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = self.send_request(Method::DELETE, "", json!({}));
    }
}
