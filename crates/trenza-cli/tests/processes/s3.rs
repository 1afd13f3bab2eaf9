//! Uploads to a real S3-compatible server, SeaweedFS.

use std::net::TcpStream;
use std::process::{Command, Stdio};

use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;
use toml::toml;
use trenza_cli::testbed::{Process, Testbed, Upload};

use crate::operations::*;
use crate::uploads::{create_send_command, finish_on_other_gateway};

const MIB: usize = 1 << 20;
const S3_PORT: u16 = 31333;

struct S3Server {
    client: AmazonS3,
    environment: [(&'static str, String); 4],
    runtime: Runtime,
    _process: Process,
}

impl S3Server {
    fn start(testbed: &Testbed) -> Self {
        let ip = testbed.ip();
        let environment = [
            ("AWS_ENDPOINT", format!("http://{ip}:{S3_PORT}")),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
            ("AWS_ACCESS_KEY_ID", "test-key".to_owned()),
            ("AWS_SECRET_ACCESS_KEY", "test-secret".to_owned()),
        ];
        let directory = testbed.directory().join("s3");
        std::fs::create_dir(&directory).unwrap();
        // Each component also listens for gRPC, by default on an ephemeral port number.
        let arguments = format!(
            "server -dir=. -ip={ip} -master.telemetry=false -master.volumeSizeLimitMB=256 \
             -master.port=31000 -master.port.grpc=31001 -volume.port=31002 \
             -volume.port.grpc=31003 -volume.max=32 -filer.port=31004 -filer.port.grpc=31005 \
             -filer.localSocket=filer.sock -s3 -s3.port={S3_PORT} -s3.port.grpc=31006 \
             -s3.port.iceberg=0 -s3.localSocket=s3.sock"
        );
        let mut command = Command::new("weed");
        command
            .args(arguments.split_whitespace())
            .envs(environment.clone());
        command.current_dir(directory).stderr(Stdio::null());
        let process = Process::spawn(&mut command).expect("weed must be on PATH; see scripts/test");
        wait_until("the S3 server", || {
            TcpStream::connect((ip, S3_PORT)).is_ok()
        });
        let mut builder = AmazonS3Builder::new().with_bucket_name("fleet");
        for (key, value) in &environment {
            builder = builder.with_config(key.to_lowercase().parse().unwrap(), value);
        }
        let server = Self {
            client: builder.build().unwrap(),
            environment,
            runtime: Runtime::new().unwrap(),
            _process: process,
        };
        // The first write creates the bucket.
        let write = async { server.client.put(&"created".into(), "".into()).await };
        server.runtime.block_on(write).unwrap();
        server
    }

    fn list_keys(&self, prefix: &str) -> Vec<String> {
        let list = async {
            let objects = self.client.list(Some(&prefix.into()));
            objects
                .map_ok(|object| object.location.to_string())
                .try_collect()
                .await
        };
        self.runtime.block_on(list).unwrap()
    }

    fn read_upload(&self, name: &str) -> Vec<u8> {
        let key = format!("uploads/ambulance-001/{name}").into();
        let read = async { self.client.get(&key).await?.bytes().await };
        self.runtime.block_on(read).unwrap().into()
    }
}

#[test]
#[ignore = "needs SeaweedFS; scripts/test runs it"]
fn s3_uploads_resume_on_another_node_and_never_overwrite() {
    let mut testbed = create_clean_testbed(2, 1, 50);
    let server = S3Server::start(&testbed);
    for gateway in &mut testbed.gateways {
        gateway
            .merge_config(toml! { upload_store = "s3://fleet/uploads" })
            .unwrap();
        let mut command = gateway.create_command("gateway");
        command.env_clear().envs(server.environment.clone());
        gateway.process = Some(gateway.spawn_logged(&mut command).unwrap());
    }
    testbed.agents[0].start().unwrap();

    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 20 * MIB).unwrap();
    wait_until("parts", || server.list_keys("uploads/.trenza").len() >= 10);
    assert_eq!(server.list_keys("uploads/ambulance-001"), [""; 0]);
    let received_bytes = finish_on_other_gateway(&mut testbed, &mut upload);
    assert!(
        (MIB..14 * MIB).contains(&received_bytes),
        "{received_bytes}"
    );

    std::fs::create_dir(testbed.directory().join("copy")).unwrap();
    for size in [100, 2 * MIB] {
        let content = generate_bytes(size);
        let [first, repeated] = [0; 2].map(|_| {
            let output = run_successfully(&mut create_send_command(
                &testbed,
                "copy/scan.dcm",
                &content,
            ));
            output.rsplit('"').nth(1).unwrap().to_owned()
        });
        assert_eq!(first, repeated);
        assert!(server.read_upload(&first) == content);
    }
    assert!(server.read_upload("scan.dcm") == std::fs::read(&upload.source_path).unwrap());
    assert_eq!(server.list_keys("uploads").len(), 3);
}
