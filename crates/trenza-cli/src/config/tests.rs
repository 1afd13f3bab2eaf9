use super::*;

const TLS: &str =
    "[tls]\nca = \"ca.pem\"\ncertificate = \"a.pem\"\nprivate_key = \"/keys/a.key\"\n";
const AGENT: &str = r#"gateways = ["127.0.0.1:4433", "b.example:4433"]
server_name = "gateway.test"
state_directory = "state"
[[links]]
name = "satélite"
address = "127.1.0.1"
[[forwards]]
service = "monitor"
tcp_listen = "127.0.0.1:12575"
class = "realtime"
"#;
const GATEWAY: &str = r#"listen = "127.0.0.1:4433"
node_id = 1
state_directory = "state"
upload_store = "uploads"
[[services]]
name = "monitor"
tcp = "127.0.0.1:2575"
"#;
const CONNECTOR: &str = r#"listen = "127.0.0.1:4434"
state_directory = "state"
[[services]]
name = "monitor"
tcp = "127.0.0.1:2575"
"#;
const TCP_LINE: &str = r#"tcp = "127.0.0.1:2575""#;

fn load_text(directory: &Path, text: &str) -> Result<AnyConfig> {
    let path = directory.join("node.toml");
    std::fs::write(&path, format!("{text}{TLS}")).unwrap();
    AnyConfig::load(&path)
}

#[test]
fn paths_are_relative_to_the_file() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let AnyConfig::Gateway(config) = load_text(directory, GATEWAY).unwrap() else {
        panic!("expected a gateway configuration");
    };
    assert_eq!(config.state_directory, directory.join("state"));
    assert_eq!(config.tls.ca, directory.join("ca.pem"));
    assert_eq!(config.tls.private_key, Path::new("/keys/a.key"));
    let expected = StoreLocation::Directory(directory.join("uploads"));
    assert_eq!(config.upload_store, Some(expected));
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let windows_text = format!("\u{feff}{}", AGENT.replace('\n', "\r\n"));
    let [expected, actual] = [AGENT, &windows_text]
        .map(|text| format!("{:?}", load_text(directory.path(), text).unwrap()));
    assert_eq!(actual, expected);
}

#[test]
fn errors_name_the_file_the_key_and_the_value() {
    let directory = tempfile::tempdir().unwrap();
    let cases = [
        (AGENT, "server_name", "servername", "servername"),
        (AGENT, "gateway.test", "gateway test", "server_name"),
        (AGENT, "b.example:4433", "b.example", "gateways[1]"),
        (AGENT, "b.example:4433", "127.0.0.1:4433", "gateways"),
        (AGENT, "127.1.0.1", "127.1.0.256", "links[0].address"),
        (AGENT, "satélite", "cell ular", "links[0].name"),
        (AGENT, "realtime", "urgent", "forwards[0].class"),
        (AGENT, "class = \"realtime\"", "deadline_ms = 5", "forwards"),
        (GATEWAY, "node_id = 1", "node_id = 70000", "node_id"),
        (GATEWAY, "uploads", "ftp://host/uploads", "upload_store"),
        (GATEWAY, "uploads", "s3:/bucket", "upload_store"),
        (GATEWAY, "uploads", "s3://bucket/a//b", "upload_store"),
        (GATEWAY, "\"uploads\"", "\"\"", "upload_store"),
        (AGENT, "\"state\"", "\"\"", "state_directory"),
        (GATEWAY, "127.0.0.1:2575", "127.0.0.1:0", "services[0].tcp"),
        (GATEWAY, TCP_LINE, "connectors = []", "services[0]"),
        (GATEWAY, TCP_LINE, "connectors = [\"a\"]", "connectors[0]"),
        (CONNECTOR, "127.0.0.1:4434", "4434", "listen"),
        (
            CONNECTOR,
            "127.0.0.1:2575",
            "127.0.0.1:0",
            "services[0].tcp",
        ),
    ];
    for (text, original, replacement, key) in cases {
        let error = load_text(directory.path(), &text.replace(original, replacement)).unwrap_err();
        let message = format!("{error:#}");
        for expected in ["node.toml", key, replacement] {
            assert!(message.contains(expected), "no {expected:?} in {message}");
        }
    }
}

#[test]
fn connectors_exclude_the_keys_of_a_direct_service() {
    let directory = tempfile::tempdir().unwrap();
    for (text, other_line, expected) in [
        (
            GATEWAY,
            TCP_LINE,
            "exactly one of tcp, udp, unix and connectors",
        ),
        (
            GATEWAY,
            "proxy_protocol = true",
            "belongs in connector.toml",
        ),
        (CONNECTOR, "", "only a gateway's services"),
        (GATEWAY, "failover_timeout_ms = 299", "299 must be from 300"),
    ] {
        let text = text.replace(TCP_LINE, &format!("connectors = [\"a:1\"]\n{other_line}"));
        let message = format!("{:#}", load_text(directory.path(), &text).unwrap_err());
        assert!(message.contains(expected), "no {expected:?} in {message}");
    }
}

#[test]
fn forward_whose_class_no_link_carries_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let text = AGENT.replace("[[forwards]]", "classes = [\"bulk\"]\n[[forwards]]");
    let message = format!("{:#}", load_text(directory.path(), &text).unwrap_err());
    assert!(message.contains("forwards[0].class: no link carries \"realtime\""));
}

#[test]
fn listening_addresses_that_overlap_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let load_with = |metrics: &str, forward: &str| {
        let text = format!(
            "metrics_listen = {metrics:?}\n{AGENT}[[forwards]]\nservice = \"other\"\n{forward}\n"
        );
        load_text(directory.path(), &text)
    };
    for (metrics, forward, expected) in [
        (
            "127.0.0.1:12575",
            "tcp_listen = '127.0.0.1:1'",
            "key metrics_listen",
        ),
        (
            "127.0.0.1:1",
            "tcp_listen = '0.0.0.0:12575'",
            "key forwards.tcp_listen",
        ),
    ] {
        let message = format!("{:#}", load_with(metrics, forward).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
    load_with("127.0.0.2:12575", "udp_listen = '0.0.0.0:12575'").unwrap();
}

#[test]
fn xdp_interface_needs_the_cargo_feature() {
    let directory = tempfile::tempdir().unwrap();
    let result = load_text(
        directory.path(),
        &format!("xdp_interface = 'lo'\n{GATEWAY}"),
    );
    let AnyConfig::Gateway(config) = result.unwrap() else {
        panic!("expected a gateway's configuration");
    };
    assert_eq!(config.ensure_features().is_ok(), cfg!(feature = "xdp"));
}

#[test]
fn spool_directory_that_holds_the_agents_own_files_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink(".", directory.path().join("alias")).unwrap();
    let load_spool = |spool| {
        let text = format!("spool_directory = {spool:?}\n{AGENT}");
        load_text(directory.path(), &text)
    };
    for (spool, expected) in [
        (".", "holds this file"),
        ("alias", "holds this file"),
        ("./state/", "holds the agent's state"),
        ("absent/../state", "holds the agent's state"),
        ("absent/../alias/state", "holds the agent's state"),
        ("/keys", "holds a [tls] file"),
    ] {
        let message = format!("{:#}", load_spool(spool).unwrap_err());
        assert!(message.contains(expected), "{spool}: {message}");
    }
    load_spool("state/outbox").unwrap();
}

#[test]
fn limits_are_validated_and_default_to_those_of_the_library() {
    let directory = tempfile::tempdir().unwrap();
    let load_limits =
        |line: &str| load_text(directory.path(), &format!("{GATEWAY}[limits]\n{line}\n"));
    let AnyConfig::Gateway(config) = load_limits("retry_threshold = 0").unwrap() else {
        panic!("expected a gateway configuration");
    };
    let expected = trenza::ServerLimits {
        retry_threshold: 0,
        ..Default::default()
    };
    assert_eq!(config.limits, expected);
    for (key, value) in [
        ("max_connections", "0"),
        ("max_handshakes", "100"),
        ("max_buffered_bytes", "-1"),
        ("max_vehicles", "5"),
    ] {
        let message = format!(
            "{:#}",
            load_limits(&format!("{key} = {value}")).unwrap_err()
        );
        assert!(
            message.contains(key) && message.contains(value),
            "{message}"
        );
    }
}

#[test]
fn packaged_examples_are_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("packaging");
    AgentConfig::load(&directory.join("agent.toml")).unwrap();
    GatewayConfig::load(&directory.join("gateway.toml")).unwrap();
    ConnectorConfig::load(&directory.join("connector.toml")).unwrap();
}
