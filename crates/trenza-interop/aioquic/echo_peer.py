"""An aioquic client or server that echoes streams, and exits when standard input closes.

A datagram may name an action. Each is answered with a datagram that holds the current key phase.
"""

import argparse
import asyncio
import sys
from pathlib import Path

from aioquic.asyncio.client import connect
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.asyncio.server import serve
from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.packet import QuicProtocolVersion
from aioquic.tls import CipherSuite, Epoch

# After a NAT rebinding, the server learns the new address only from the client's next packet.
KEEP_ALIVE_SECONDS = 0.2


class EchoProtocol(QuicConnectionProtocol):
    def quic_event_received(self, event: events.QuicEvent) -> None:
        if isinstance(event, events.StreamDataReceived):
            self._quic.send_stream_data(event.stream_id, event.data, event.end_stream)
        elif isinstance(event, events.DatagramFrameReceived):
            if event.data == b"update-keys":
                self._quic.request_key_update()
            elif event.data == b"change-connection-id":
                self._quic.change_connection_id()
            key_phase = self._quic._cryptos[Epoch.ONE_RTT].send.key_phase
            self._quic.send_datagram_frame(bytes([key_phase]))
        elif isinstance(event, events.ConnectionTerminated):
            print(f"closed {event.error_code} {event.reason_phrase}", flush=True)


async def run_client(configuration: QuicConfiguration, port: int) -> None:
    async with connect(
        "127.0.0.1", port, configuration=configuration, create_protocol=EchoProtocol
    ) as protocol:
        while True:
            await asyncio.sleep(KEEP_ALIVE_SECONDS)
            protocol.quic_connection.send_ping(0)
            protocol.transmit()


async def run_server(configuration: QuicConfiguration) -> None:
    server = await serve(
        "127.0.0.1",
        0,
        configuration=configuration,
        create_protocol=EchoProtocol,
        retry=True,
    )
    assert server._transport is not None
    print(server._transport.get_extra_info("sockname")[1], flush=True)
    await asyncio.Future()


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory", type=Path, help="holds ca.pem, peer.pem and peer.key"
    )
    parser.add_argument(
        "--connect", type=int, help="the server's port; without it, be the server"
    )
    parser.add_argument(
        "--unusual", action="store_true", help="use settings that Trenza never does"
    )
    arguments = parser.parse_args()
    configuration = QuicConfiguration(
        alpn_protocols=["trenza/1"],
        cafile=str(arguments.directory / "ca.pem"),
        is_client=arguments.connect is not None,
        max_datagram_frame_size=1200,
        server_name="gateway.test",
    )
    if arguments.unusual:
        configuration.cipher_suites = [CipherSuite.CHACHA20_POLY1305_SHA256]
        configuration.quantum_readiness_test = (
            True  # A ClientHello of several datagrams.
        )
        configuration.connection_id_length = 20
        if configuration.is_client:
            configuration.original_version = QuicProtocolVersion.VERSION_2
    configuration.load_cert_chain(
        arguments.directory / "peer.pem", arguments.directory / "peer.key"
    )
    peer = asyncio.create_task(
        run_client(configuration, arguments.connect)
        if configuration.is_client
        else run_server(configuration)
    )
    await asyncio.to_thread(sys.stdin.read)
    peer.cancel()


if __name__ == "__main__":
    asyncio.run(main())
