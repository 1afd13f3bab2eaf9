//! Time, memory and CPU use. With `--ignored --nocapture` these print the figures in
//! journal/results-of-earlier-releases.md.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use toml::toml;
use trenza_testbed::{Node, Testbed, Upload};

use crate::operations::*;
use crate::s3::S3Server;
use crate::support::{finish_feeds, start_feeds, start_testbed};
use crate::udp_forwarding::{add_udp_forward, bind_socket};

fn read_process_file(node: &Node, name: &str) -> String {
    let id = node.process.as_ref().unwrap().0.id();
    fs::read_to_string(format!("/proc/{id}/{name}")).unwrap()
}

pub fn get_peak_memory_mib(node: &Node) -> u64 {
    read_status_kib(node, "VmHWM:") / 1024
}

/// A release build's whole peak is limited to 32 MiB. A development build's code alone takes 22 to
/// 26 MiB, depending on the page cache, so there the rest gets the 12.5 MiB that
/// the same limit left while that code took 20.5.
#[track_caller]
fn assert_agent_memory(agent: &Node) {
    let [peak_kib, code_kib] = ["VmHWM:", "RssFile:"].map(|label| read_status_kib(agent, label));
    let padding_kib = measure_huge_page_padding_kib(agent);
    println!("peak_kib = {peak_kib}, code_kib = {code_kib}, padding_kib = {padding_kib}");
    match cfg!(debug_assertions) {
        true => assert!(peak_kib - code_kib - padding_kib <= 12_800),
        false => assert!(peak_kib / 1024 <= 32),
    }
}

/// In 3% of all starts, a small mapping is aligned by chance, and gets a huge page before the agent can
/// turn those off. The allocator's arena is larger.
fn measure_huge_page_padding_kib(agent: &Node) -> u64 {
    let mappings = read_process_file(agent, "smaps");
    let has_huge_page = mappings.split_inclusive("VmFlags:").any(|mapping| {
        mapping.contains("Size:")
            && parse_kib(mapping, "\nSize:") < 4096
            && parse_kib(mapping, "AnonHugePages:") > 0
    });
    2048 * u64::from(has_huge_page)
}

pub fn read_status_kib(node: &Node, label: &str) -> u64 {
    parse_kib(&read_process_file(node, "status"), label)
}

fn parse_kib(text: &str, label: &str) -> u64 {
    let (_, rest) = text.split_once(label).unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

/// The sum of `utime` and `stime`, which count ticks of 10 ms (proc_pid_stat(5)).
pub fn get_cpu_time(node: &Node) -> Duration {
    let stat = read_process_file(node, "stat");
    let ticks = stat
        .split(' ')
        .skip(13)
        .take(2)
        .map(|field| field.parse::<u64>().unwrap());
    Duration::from_millis(10 * ticks.sum::<u64>())
}

#[test]
#[ignore = "a measurement, which needs a release build"]
fn the_agent_of_a_busy_vehicle_fits_in_32_mib() {
    let testbed = start_testbed(1, 0.03);
    let agent = &testbed.agents[0];
    let measure = |load: &str, run: &dyn Fn()| {
        let (start, start_cpu_time) = (Instant::now(), get_cpu_time(agent));
        run();
        let share = (get_cpu_time(agent) - start_cpu_time).div_duration_f64(start.elapsed());
        let memory_mib = get_peak_memory_mib(agent);
        println!(
            "{load}: {:.1?}, {:.1}% of a core, {memory_mib} MiB",
            start.elapsed(),
            share * 100.0
        );
        assert!(memory_mib <= 32);
    };
    let wait = || std::thread::sleep(Duration::from_secs(10));
    measure("idle", &wait);
    let feeds = start_feeds(&testbed);
    measure("monitor and video", &wait);
    let upload = || {
        Upload::start(&testbed, 0, "scan", 30_000_000)
            .unwrap()
            .verify()
            .unwrap()
    };
    measure("and an upload of 30 MB", &upload);
    finish_feeds(&testbed, &feeds);
}

#[test]
#[ignore = "a measurement, which needs a release build and 11,000 file descriptors"]
fn five_thousand_connections_fit_in_the_agents_memory() {
    let testbed = start_direct_testbed(|testbed| {
        let [forward, service] = [30000, 30001].map(|port| format!("{}:{port}", testbed.ip()));
        let forwards = toml! { forwards = [{ service = "many", tcp_listen = forward }] };
        testbed.agents[0].merge_config(forwards).unwrap();
        let services = toml! { services = [{ name = "many", tcp = service }] };
        testbed.gateways[0].merge_config(services).unwrap();
    });
    let listener = TcpListener::bind((testbed.ip(), 30001)).unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    let mut connections = Vec::new();
    for connection_count in [1, 5000] {
        let (start, added_count) = (Instant::now(), connection_count - connections.len());
        connections.resize_with(connection_count, || {
            let client = TcpStream::connect((testbed.ip(), 30000)).unwrap();
            (client, listener.accept().unwrap().0)
        });
        let connect_time = start.elapsed() / added_count as u32;
        let start = Instant::now();
        for (client, server) in connections.iter().cycle().take(5000) {
            assert_delivery(client, server);
            assert_delivery(server, client);
        }
        let round_trip = start.elapsed() / 5000;
        let [agent_mib, gateway_mib] =
            [&testbed.agents[0], &testbed.gateways[0]].map(get_peak_memory_mib);
        println!(
            "{connection_count} connections: connect {connect_time:.0?}, round trip {round_trip:.0?}, agent {agent_mib} MiB, gateway {gateway_mib} MiB"
        );
        assert!(agent_mib <= 32);
        let rate_mb_s = measure_throughput(&connections) / 1e6;
        let agent_mib = get_peak_memory_mib(&testbed.agents[0]);
        println!("all sending: {rate_mb_s:.0} MB/s, agent {agent_mib} MiB");
        assert!(agent_mib <= 128);
    }
}

/// Writes 10,000 blocks to the connections in turn, and returns the verified bytes per second.
fn measure_throughput(connections: &[(TcpStream, TcpStream)]) -> f64 {
    const BLOCK_COUNT: usize = 10_000;
    let block = generate_bytes(16 << 10);
    let turns = || connections.iter().cycle().take(BLOCK_COUNT);
    let start = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| turns().for_each(|(client, _)| (&*client).write_all(&block).unwrap()));
        let mut received = vec![0; block.len()];
        for (_, server) in turns() {
            (&*server).read_exact(&mut received).unwrap();
            assert!(received == block);
        }
    });
    (BLOCK_COUNT * block.len()) as f64 / start.elapsed().as_secs_f64()
}

#[test]
#[ignore = "a measurement, which needs a release build and net.core.rmem_max of 4 MiB"]
fn datagrams_arrive_in_order_at_the_highest_rate() {
    const DATAGRAM_COUNT: u32 = 500_000;
    /// Datagrams in transit, which must fit in the socket buffers.
    const WINDOW: usize = 1024;
    let mut addresses = None;
    let testbed =
        start_direct_testbed(|testbed| addresses = Some(add_udp_forward(testbed, 0, None)));
    let [forward, service] = addresses.unwrap();
    let (service, client) = (bind_socket(service), &bind_socket((testbed.ip(), 0).into()));
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    socket2::SockRef::from(&service)
        .set_recv_buffer_size(4 * MIB)
        .unwrap();
    let get_cpu_times = || [&testbed.agents[0], &testbed.gateways[0]].map(get_cpu_time);
    for length in [100, 1316] {
        let (sender, receiver) = std::sync::mpsc::sync_channel(WINDOW);
        let (start, start_cpu_times) = (Instant::now(), get_cpu_times());
        std::thread::scope(|scope| {
            scope.spawn(move || {
                for index in 0..DATAGRAM_COUNT {
                    let payload = index.to_be_bytes().repeat(length / 4);
                    client.send_to(&payload, forward).unwrap();
                    sender.send(payload).unwrap();
                }
            });
            let mut buffer = [0; 2000];
            for expected in receiver {
                let length = retry_interrupted(|| service.recv(&mut buffer)).unwrap();
                assert!(buffer[..length] == expected);
            }
        });
        let rate = f64::from(DATAGRAM_COUNT) / start.elapsed().as_secs_f64();
        let [agent, gateway] =
            [0, 1].map(|index| (get_cpu_times()[index] - start_cpu_times[index]) / DATAGRAM_COUNT);
        println!(
            "{length} bytes: {rate:.0} datagrams/s, each {agent:.1?} of the agent, {gateway:.1?} of the gateway"
        );
    }
}

fn send_files(testbed: &Testbed, paths: &[PathBuf]) {
    run_successfully(testbed.agents[0].create_command("send").args(paths));
}

fn spool_files(testbed: &Testbed, paths: &[PathBuf]) {
    let get_spool_path = |path: &Path| {
        testbed
            .directory()
            .join("outbox")
            .join(path.file_name().unwrap())
    };
    for path in paths {
        fs::copy(path, get_spool_path(path)).unwrap();
    }
    for path in paths {
        wait_until("a receipt", || !get_spool_path(path).exists());
    }
}

fn measure_upload(
    create_files: impl FnOnce(&Path) -> Vec<PathBuf>,
    upload: fn(&Testbed, &[PathBuf]),
) {
    let testbed = start_direct_testbed(|testbed| {
        testbed.agents[0]
            .merge_config(toml! { spool_directory = "outbox" })
            .unwrap();
    });
    let paths = create_files(testbed.directory());
    let start = Instant::now();
    upload(&testbed, &paths);
    let duration = start.elapsed();
    let agent_mib = get_peak_memory_mib(&testbed.agents[0]);
    let gateway_mib = get_peak_memory_mib(&testbed.gateways[0]);
    println!(
        "{} files: {duration:.1?}, agent {agent_mib} MiB, gateway {gateway_mib} MiB",
        paths.len()
    );
    for path in &paths {
        let stored = testbed.get_upload_path(0, path.file_name().unwrap().to_str().unwrap());
        run_successfully(Command::new("cmp").args([path, &stored]));
    }
    assert_agent_memory(&testbed.agents[0]);
    assert!(gateway_mib <= 128);
}

fn create_random_file(directory: &Path, size_mb: usize) -> Vec<PathBuf> {
    let path = directory.join("large");
    let mut file = fs::File::create(&path).unwrap();
    (0..size_mb).for_each(|_| file.write_all(&generate_bytes(1_000_000)).unwrap());
    vec![path]
}

#[test]
fn memory_does_not_grow_with_the_size_of_a_file() {
    measure_upload(|directory| create_random_file(directory, 250), send_files);
}

#[test]
#[ignore = "a measurement, which needs 15 GB of disk"]
fn a_5_gb_file_is_saved_in_bounded_memory() {
    measure_upload(|directory| create_random_file(directory, 5000), send_files);
}

fn create_small_files(directory: &Path) -> Vec<PathBuf> {
    let create_file = |index: usize| {
        let path = directory.join(index.to_string());
        fs::write(&path, generate_bytes(4096)).unwrap();
        path
    };
    (0..10_000).map(create_file).collect()
}

#[test]
#[ignore = "a measurement; its duration depends on the disk's fsync time"]
fn ten_thousand_small_files_are_saved_in_bounded_memory() {
    measure_upload(create_small_files, send_files);
}

/// Unlike the total, the growth does not depend on the size of the build's code.
#[test]
fn ten_thousand_spooled_files_add_at_most_16_mib() {
    let testbed = start_direct_testbed(|testbed| {
        let config = toml! { spool_directory = "outbox" };
        testbed.agents[0].merge_config(config).unwrap();
    });
    let paths = create_small_files(testbed.directory());
    spool_files(&testbed, &paths[..1]);
    let initial_mib = get_peak_memory_mib(&testbed.agents[0]);
    spool_files(&testbed, &paths[1..]);
    let growth_mib = get_peak_memory_mib(&testbed.agents[0]) - initial_mib;
    assert!(growth_mib <= 16, "growth_mib = {growth_mib}");
}

#[test]
#[ignore = "a measurement; its duration depends on the disk's fsync time"]
fn ten_thousand_spooled_files_are_saved_in_bounded_memory() {
    measure_upload(create_small_files, spool_files);
}

#[test]
#[ignore = "a measurement, which needs a release build"]
fn a_500_mb_file_is_sent_and_spooled_in_bounded_memory() {
    for upload in [send_files, spool_files] {
        measure_upload(|directory| create_random_file(directory, 500), upload);
    }
}

#[test]
#[ignore = "a measurement, which needs a release build and SeaweedFS"]
fn small_and_large_files_are_sent_and_spooled_to_a_bucket() {
    for upload in [send_files, spool_files] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let gateway = testbed.get_gateway_address(0).to_string();
        let config = toml! {
            gateways = [gateway]
            spool_directory = "outbox"
        };
        testbed.agents[0].merge_config(config).unwrap();
        let server = S3Server::start(&testbed);
        server.start_nodes(&mut testbed, server.address);
        let directory = testbed.directory();
        for paths in [
            create_small_files(directory),
            create_random_file(directory, 500),
        ] {
            let start_time = Instant::now();
            upload(&testbed, &paths);
            println!("{} files: {:.1?}", paths.len(), start_time.elapsed());
            for path in paths {
                let name = path.file_name().unwrap().to_str().unwrap();
                assert!(server.read_upload(name) == std::fs::read(&path).unwrap());
            }
        }
    }
}
