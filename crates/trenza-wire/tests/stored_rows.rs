//! A gateway's `fleet.json` holds status rows, so those of earlier releases must stay readable.

use serde_json::Value;
use trenza_wire::status::VehicleStatus;

fn assert_contains(actual: &Value, expected: &Value) {
    match expected {
        Value::Object(fields) => {
            (fields.iter()).for_each(|(key, value)| assert_contains(&actual[key], value));
        }
        Value::Array(items) => {
            assert_eq!(actual.as_array().unwrap().len(), items.len());
            (items.iter().enumerate())
                .for_each(|(index, item)| assert_contains(&actual[index], item));
        }
        _ => assert_eq!(actual, expected),
    }
}

#[test]
fn rows_whose_reports_have_no_uptime_keep_every_value() {
    let text = include_str!("fleet-rows-6fe6360.json");
    let rows: Vec<VehicleStatus> = serde_json::from_str(text).unwrap();
    let written_text = serde_json::to_string(&rows).unwrap();
    let [actual, expected] = [&*written_text, text].map(|json| serde_json::from_str(json).unwrap());
    assert_contains(&actual, &expected);
}
