//! A SIP call between two baresip phones, each of which plays a tone and records what it decodes.

use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use trenza_testbed::Process;

use super::network::{BACKEND, DEVICE, Host, Network};
use crate::operations::wait_until;

const SAMPLE_RATE: usize = 8000;
/// The name, address and tone in hertz of the vehicle's phone and of the backend's.
const PHONES: [(&str, &str, usize); 2] = [("crew", DEVICE, 440), ("dispatch", BACKEND, 1000)];

pub struct Call<'a> {
    hosts: [&'a Host; 2],
    directory: PathBuf,
    _processes: Vec<Process>,
}

impl<'a> Call<'a> {
    /// The vehicle calls the backend. Returns when both have audio.
    pub fn dial(network: &'a Network) -> Self {
        let (device, backend) = (network.device(), &network.backend);
        let directory = network.directory().to_owned();
        let (hosts, mut processes) = ([device, backend], Vec::new());
        for (host, (name, address, tone_hz)) in hosts.into_iter().zip(PHONES) {
            host.run(&format!(
                "mkdir {name}; ffmpeg -v error -f lavfi -i sine={tone_hz}:r={SAMPLE_RATE}:d=180 {name}.wav
                echo '<sip:{name}@{address}>;regint=0;answermode=auto' > {name}/accounts
                printf '%s\\n' 'module_path /usr/lib/baresip/modules' 'sip_listen {address}:5060' \
                    'net_interface {address}' 'rtp_ports 10000-20000' 'snd_path {name}' \
                    'audio_source aufile,{name}.wav' 'audio_player aubridge,out' 'audio_alert aubridge,alert' \
                    'module '{{g711,aufile,aubridge,sndfile}}.so 'module_app '{{account,menu}}.so > {name}/config"
            ));
            let filter =
                format!("udp and dst host {address} and dst portrange 10000-20000 and greater 200");
            processes.push(host.spawn(
                &format!("{name}-rtp"),
                &format!("tcpdump --immediate-mode -lnq -tt -i any {filter}"),
            ));
            wait_until("tcpdump", || {
                host.read_log(&format!("{name}-rtp")).contains("listening")
            });
        }
        processes.push(backend.spawn("dispatch", "stdbuf -o0 baresip -f dispatch"));
        wait_until("the backend's phone", || {
            backend.read_log("dispatch").contains("baresip is ready")
        });
        processes.push(device.spawn(
            "crew",
            &format!("stdbuf -o0 baresip -f crew -e '/dial sip:dispatch@{BACKEND}'"),
        ));
        let call = Self {
            hosts,
            directory,
            _processes: processes,
        };
        call.assert_audio();
        call
    }

    /// Waits until each phone has decoded another half second, which must be the other's tone.
    pub fn assert_audio(&self) {
        let starts = PHONES.map(|(name, ..)| self.read_samples(name).len());
        for (index, ((name, ..), start)) in PHONES.into_iter().zip(starts).enumerate() {
            let end = start + SAMPLE_RATE / 2;
            wait_until(&format!("audio at {name}"), || {
                self.read_samples(name).len() >= end
            });
            let samples = &self.read_samples(name)[start..end];
            // Each period has one rising zero crossing.
            let tone_hz = 2 * samples
                .windows(2)
                .filter(|pair| pair[0] < 0 && pair[1] >= 0)
                .count();
            let expected_hz = PHONES[1 - index].2;
            assert!(
                tone_hz.abs_diff(expected_hz) < expected_hz / 4,
                "{name} decodes {tone_hz} Hz"
            );
        }
    }

    /// For each phone, the longest time without an RTP packet from `start` to the latest packet.
    pub fn measure_gaps(&self, start: SystemTime) -> [Duration; 2] {
        let start_s = start.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        [0, 1].map(|index| {
            let log = self.hosts[index].read_log(&format!("{}-rtp", PHONES[index].0));
            let times = log
                .lines()
                .filter_map(|line| line.split_once(' ')?.0.parse::<f64>().ok());
            let times = Vec::from_iter(
                [start_s]
                    .into_iter()
                    .chain(times.filter(|time| *time > start_s)),
            );
            let gaps = times
                .windows(2)
                .map(|pair| Duration::from_secs_f64((pair[1] - pair[0]).max(0.0)));
            gaps.max().expect("no RTP packet was captured")
        })
    }

    fn read_samples(&self, name: &str) -> Vec<i16> {
        const WAV_HEADER_LENGTH: usize = 44;
        let entries = self.directory.join(name).read_dir().unwrap();
        let mut paths = entries.map(|entry| entry.unwrap().path());
        let path = paths.find(|path| path.to_string_lossy().ends_with("-dec.wav"));
        let bytes = path.map_or(Vec::new(), |path| std::fs::read(path).unwrap());
        let (samples, _) = bytes
            .get(WAV_HEADER_LENGTH..)
            .unwrap_or_default()
            .as_chunks();
        samples.iter().copied().map(i16::from_le_bytes).collect()
    }
}
