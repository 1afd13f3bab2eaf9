//! What a fleet's uploads cost a gateway. With `--ignored --nocapture` these print the figures in
//! journal/results-of-earlier-releases.md.

use std::io::{Read, Write};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::fs::{Advice, fadvise};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use sha2::{Digest, Sha256};
use toml::toml;
use trenza_testbed::{Feed, FeedRate, Node, Service, Testbed};

use super::request_upload;
use crate::operations::*;
use crate::resources::{get_cpu_time, get_peak_memory_mib};

const VEHICLE_COUNT: usize = 200;
const UPLOAD_COUNT: usize = 800;
const FILE_SIZE: usize = 4_000_000;
/// Together these make 1.6 Mbit/s.
const WRITE_LENGTH: usize = 4000;
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
/// The uploads start evenly over this time.
const START_PERIOD: Duration = Duration::from_secs(10);

fn measure_thread_cpu_time(run: impl FnOnce()) -> Duration {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    run();
    (clock_gettime(ClockId::ThreadCPUTime) - start)
        .try_into()
        .unwrap()
}

#[test]
#[ignore = "a measurement, which needs a release build"]
fn one_hash_and_one_synced_write_are_the_floor() {
    const SIZE_MIB: u32 = 1024;
    let (part, mut hash) = (generate_bytes(MIB), Sha256::new());
    let hash_time = measure_thread_cpu_time(|| (0..SIZE_MIB).for_each(|_| hash.update(&part)));
    std::hint::black_box(hash.finalize());
    let mut file = tempfile::tempfile().unwrap();
    let write_time = measure_thread_cpu_time(|| {
        for _ in 0..SIZE_MIB {
            file.write_all(&part)
                .and_then(|()| file.sync_data())
                .unwrap();
            fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        }
    });
    assert_eq!(file.metadata().unwrap().len(), u64::from(SIZE_MIB) << 20);
    println!(
        "each MiB: hash {:.2?}, write {:.2?}",
        hash_time / SIZE_MIB,
        write_time / SIZE_MIB
    );
}

/// Confines the gateway to one core for each of its two workers, and all else to the other cores.
fn start_fleet() -> Testbed {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .unwrap();
    let mut testbed = create_clean_testbed(1, VEHICLE_COUNT as u8, 200);
    let (mut gateway_cores, mut other_cores) = (CpuSet::new(), sched_getaffinity(None).unwrap());
    for core in [0, 2] {
        gateway_cores.set(core);
        other_cores.unset(core);
    }
    sched_setaffinity(None, &gateway_cores).unwrap();
    testbed.gateways[0].start().unwrap();
    sched_setaffinity(None, &other_cores).unwrap();
    let address = testbed.get_gateway_address(0).to_string();
    for agent in &mut testbed.agents {
        agent
            .merge_config(toml! { gateways = [(address.as_str())] })
            .unwrap();
        agent.start().unwrap();
    }
    testbed
}

fn send_paced_file(agent: &Node, name: &str, content: &[u8], sha256: &[u8]) {
    let mut socket = request_upload(agent, name, content.len(), sha256);
    socket.read_exact(&mut [0]).unwrap();
    let mut write_time = Instant::now();
    for bytes in content.chunks(WRITE_LENGTH) {
        socket.write_all(bytes).unwrap();
        write_time += WRITE_INTERVAL;
        thread::sleep(write_time.saturating_duration_since(Instant::now()));
    }
    let replies = std::io::read_to_string(socket).unwrap();
    assert!(replies.contains("\"saved\""), "{replies}");
}

/// The CPU time of the gateway's live threads for the store.
fn get_store_cpu_time(gateway: &Node) -> Duration {
    let process_id = gateway.process.as_ref().unwrap().0.id();
    let read_time = |thread: fs::DirEntry| {
        let read_file = |name| fs::read_to_string(thread.path().join(name)).ok();
        read_file("comm").filter(|name| name == "upload-store\n")?;
        read_file("schedstat")?
            .split(' ')
            .next()?
            .parse()
            .ok()
            .map(Duration::from_nanos)
    };
    fs::read_dir(format!("/proc/{process_id}/task"))
        .unwrap()
        .flatten()
        .filter_map(read_time)
        .sum()
}

#[test]
#[ignore = "a measurement, which needs a release build, 16 cores and 4 GB of disk"]
fn eight_hundred_slow_uploads_take_little_memory() {
    let testbed = start_fleet();
    let content = &generate_bytes(FILE_SIZE);
    let sha256 = &Sha256::digest(content);
    let start_feed = |index| {
        let connection = testbed.connect(index, Service::Monitor).unwrap();
        Feed::start(&connection.client, &connection.server, FeedRate::MONITOR).unwrap()
    };
    let feeds: Vec<_> = (0..16).map(start_feed).collect();
    let gateway = &testbed.gateways[0];
    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time(gateway));
    thread::scope(|scope| {
        for index in 0..UPLOAD_COUNT {
            let agent = &testbed.agents[index % VEHICLE_COUNT];
            scope.spawn(move || send_paced_file(agent, &index.to_string(), content, sha256));
            thread::sleep(START_PERIOD / UPLOAD_COUNT as u32);
        }
    });
    let size_mib = (UPLOAD_COUNT * FILE_SIZE / MIB) as u32;
    let ages: hdrhistogram::Histogram<u64> = feeds.iter().map(|feed| feed.get_report().ages).sum();
    let memory_mib = get_peak_memory_mib(gateway);
    println!(
        "{:.1?}, {:.2?} of CPU for each MiB (store threads {:.2?}), {memory_mib} MiB, feed p99.9 {} us",
        start_time.elapsed(),
        (get_cpu_time(gateway) - start_cpu_time) / size_mib,
        get_store_cpu_time(gateway) / size_mib,
        ages.value_at_quantile(0.999),
    );
    for index in 0..UPLOAD_COUNT {
        let path = testbed.get_upload_path(index % VEHICLE_COUNT, &index.to_string());
        assert!(fs::read(&path).unwrap() == *content);
        fs::remove_file(path).unwrap();
    }
    assert!(memory_mib <= 256);
}
