"""An HL7 MLLP server or client of python-hl7, on one connection.

Usage: mllp_peer.py server|client HOST PORT

The client sends one message for each line of standard input, and waits for its
acknowledgment. The server prints each message's observation value.
"""

import asyncio
import importlib
import sys
from typing import Any

# The package has no type annotations.
hl7_client: Any = importlib.import_module("hl7.client")
mllp: Any = importlib.import_module("hl7.mllp")


async def acknowledge_messages(reader: Any, writer: Any) -> None:
    """Serves one connection."""
    print("connected", flush=True)
    while True:
        message = await reader.readmessage()
        print(message["OBX.5"], flush=True)
        writer.writemessage(message.create_ack())
        await writer.drain()


async def run_server(host: str, port: int) -> None:
    """Accepts connections until the process is killed."""
    server = await mllp.start_hl7_server(acknowledge_messages, host, port)
    print("listening", flush=True)
    await server.serve_forever()


def run_client(host: str, port: int) -> None:
    """Fails at the first message that is not acknowledged."""
    with hl7_client.MLLPClient(host, port) as client:
        for index, line in enumerate(sys.stdin):
            header = f"MSH|^~\\&|MONITOR||HOSPITAL||20260101||ORU^R01|{index}|P|2.5"
            answer = client.send_message(f"{header}\rOBX|1|ST|HR||{line.strip()}")
            if f"MSA|AA|{index}".encode() not in answer:
                sys.exit(f"message {index} got the answer {answer!r}")


if __name__ == "__main__":
    if sys.argv[1] == "server":
        asyncio.run(run_server(sys.argv[2], int(sys.argv[3])))
    else:
        run_client(sys.argv[2], int(sys.argv[3]))
