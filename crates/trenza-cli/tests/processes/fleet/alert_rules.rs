//! Evaluates the shipped alert rules on real scrapes, with Prometheus's `promtool`.

use std::collections::BTreeMap;
use std::process::Command;

use serde_json::{Value, json};

/// The value of each series of one process. It is empty if the process does not answer.
pub type Scrape = BTreeMap<String, f64>;

pub fn parse_scrape(text: &str) -> Scrape {
    let samples = text.lines().filter(|line| !line.starts_with('#'));
    let samples = samples.filter_map(|line| line.rsplit_once(' '));
    Scrape::from_iter(samples.map(|(series, value)| (series.into(), value.parse().unwrap())))
}

/// Whether exactly the `expected` alerts fire if each process changes from its `before` scrape to its
/// `after` scrape, and stays so for longer than any rule's delay. The error lists those that fire.
pub fn check_alerts(before: &[Scrape], after: &[Scrape], expected: &[&str]) -> Result<(), String> {
    let mut input_series = Vec::new();
    for (index, (before, after)) in before.iter().zip(after).enumerate() {
        let mut add_series = |series: &str, old: Option<&f64>, new: Option<&f64>| {
            let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
            let old = old.map_or("_".into(), f64::to_string);
            let new = new.map_or("stale".into(), |value| format!("{value}x70"));
            input_series.push(json!({
                "series": format!(r#"{name}{{job="trenza",instance="{index}",{labels}"#),
                "values": format!("{old} {new}"),
            }));
        };
        let [was_up, is_up] = [before, after].map(|scrape| f64::from(!scrape.is_empty()));
        add_series("up", Some(&was_up), Some(&is_up));
        let new_series = after.keys().filter(|series| !before.contains_key(*series));
        for series in before.keys().chain(new_series) {
            add_series(series, before.get(series), after.get(series));
        }
    }
    check_series(input_series, 0, expected)
}

/// Whether exactly the `expected` alerts fire within 70 minutes from `start_min`. `input_series` have one value a minute.
pub fn check_series(
    input_series: Vec<Value>,
    start_min: u32,
    expected: &[&str],
) -> Result<(), String> {
    let samples = (expected.iter())
        .map(|name| json!({"labels": format!(r#"{{alertname="Trenza{name}"}}"#), "value": 1}));
    let test = json!({
        "rule_files": [concat!(env!("CARGO_MANIFEST_DIR"), "/monitoring/alerts.yml")],
        "evaluation_interval": "1m",
        "tests": [{"interval": "1m", "input_series": input_series, "promql_expr_test": [{
            "expr": r#"group by (alertname) (count_over_time(ALERTS{alertstate="firing"}[70m]))"#,
            "eval_time": format!("{}m", start_min + 70),
            "exp_samples": Vec::from_iter(samples),
        }]}],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, test.to_string()).unwrap();
    let mut command = Command::new("promtool");
    let output = command
        .args(["test", "rules"])
        .arg(file.path())
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    output.status.success().then_some(()).ok_or(text)
}
