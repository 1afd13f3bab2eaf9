#!/usr/bin/python3
"""Sends H.264 over RTP to an agent's UDP forward, at the rate that the agent's `/rate` allows.

On Debian it needs python3-gst-1.0 and gstreamer1.0-plugins-{base,good,ugly}. See docs/vehicle.md.
"""

import argparse
import json
import sys
import urllib.request

import gi  # type: ignore[import-not-found]

gi.require_version("Gst", "1.0")
from gi.repository import Gst  # type: ignore[import-not-found]

POLL_INTERVAL_MS = 100
# The rest covers RTP headers, keyframes and the encoder's errors.
ENCODER_SHARE = 0.8
TEST_SOURCE = (
    "videotestsrc is-live=true ! video/x-raw,width=640,height=360,framerate=25/1"
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--metrics", default="127.0.0.1:9464", help="the agent's metrics_listen"
    )
    parser.add_argument(
        "--forward", default="127.0.0.1:15004", help="the forward's udp_listen"
    )
    parser.add_argument(
        "--source", default=TEST_SOURCE, help="raw video, such as v4l2src"
    )
    parser.add_argument("--min-kbit-s", type=int, default=100)
    parser.add_argument("--max-kbit-s", type=int, default=3000)
    return parser.parse_args()


def fetch_available_kbit_s(metrics_address: str) -> float:
    """Returns 0 while the agent does not answer."""
    # The agent is local, so no HTTP proxy applies.
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(
            f"http://{metrics_address}/rate?class=video", timeout=1
        ) as answer:
            return float(json.load(answer)["available_bit_s"]) / 1000
    except OSError:
        return 0


def main() -> None:
    arguments = parse_arguments()
    host, port = arguments.forward.rsplit(":", 1)
    Gst.init(None)
    # A short VBV buffer and intra refresh keep every frame near the mean size.
    pipeline = Gst.parse_launch(
        f"{arguments.source} ! videoconvert ! video/x-raw,format=I420"
        " ! x264enc name=encoder tune=zerolatency speed-preset=ultrafast vbv-buf-capacity=200"
        f" intra-refresh=true key-int-max=50 bitrate={arguments.min_kbit_s}"
        " ! rtph264pay config-interval=1 mtu=1200"
        f" ! udpsink host={host.strip('[]')} port={port} sync=false"
    )
    encoder, bus = pipeline.get_by_name("encoder"), pipeline.get_bus()
    pipeline.set_state(Gst.State.PLAYING)
    end_types = Gst.MessageType.ERROR | Gst.MessageType.EOS
    while not (
        message := bus.timed_pop_filtered(POLL_INTERVAL_MS * Gst.MSECOND, end_types)
    ):
        kbit_s = int(ENCODER_SHARE * fetch_available_kbit_s(arguments.metrics))
        kbit_s = min(max(kbit_s, arguments.min_kbit_s), arguments.max_kbit_s)
        encoder.set_property("bitrate", kbit_s)
    pipeline.set_state(Gst.State.NULL)
    if message.type == Gst.MessageType.ERROR:
        sys.exit(message.parse_error()[0].message)


if __name__ == "__main__":
    main()
