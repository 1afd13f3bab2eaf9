"""Receipts from a directory that is not the store in use."""

import json
from pathlib import Path

from flows import wait_until
from testbed import TRENZA, Daemon, SetupError, Testbed, require_condition, run_shell

SPOOL = Path("agent-0.spool")


def spool_file(name: str) -> Path:
    (SPOOL / f".{name}").write_text(name)
    return (SPOOL / f".{name}").rename(SPOOL / name)


def require_receipt(name: str) -> None:
    path = spool_file(name)
    require_condition(lambda: not path.exists(), f"receipt for {name}")


def assert_no_receipt(gateway: Daemon, message: str) -> None:
    path = spool_file("second")

    def is_refused() -> bool:
        status = gateway.get_status()
        return bool(status and status["uploads"].get("store_error"))

    require_condition(lambda: not path.exists() or is_refused(), "receipt or refusal")
    assert not wait_until(lambda: not path.exists(), 5), message


def check_receipt_of_isolated_gateway_after_store_move(has_trigger: bool) -> None:
    """A gateway that has missed a store's move gives no receipt from the original, although its peer is down."""
    testbed = Testbed([], 2, is_started=False)
    stale, current = testbed.gateways
    stale.config["peers"] = [current.config["listen"]]
    current.config["peers"] = [stale.config["listen"]]
    for gateway in testbed.gateways:
        gateway.start_process()
    testbed.start_agent(gateways=[stale.config["listen"]])
    require_receipt("first")
    for gateway in testbed.gateways:
        gateway.stop_process()
    run_shell(
        f'cp -a store copy; sed -i \'s/"store"/"copy"/\' {current.name}.toml; '
        f"{TRENZA} store adopt --config {current.name}.toml"
    )
    current.config["upload_store"] = "copy"
    if not has_trigger:
        current.start_process()
    stale.start_process()
    assert_no_receipt(stale, "the abandoned original has given a receipt")


def mount_new_disk(image: str) -> None:
    run_shell(
        f"truncate -s 32M {image}; mkntfs -qQF {image} 2>/dev/null; mkdir -p store; lowntfs-3g {image} store"
    )


def start_on_fuse() -> Daemon:
    mount_new_disk("old.img")
    testbed = Testbed([])
    testbed.start_agent()
    require_receipt("first")
    return testbed.gateways[0]


def check_receipt_from_unfinished_copy_on_fuse(has_trigger: bool) -> None:
    """A gateway refuses an unfinished copy on FUSE whose ID file has the original's inode number."""
    assert_copy_refused(start_on_fuse(), has_trigger)


def check_receipt_from_copy_of_earlier_store_on_fuse(has_trigger: bool) -> None:
    """The same holds for a store of release 0.5, once this gateway has used it."""
    assert_copy_refused(start_on_earlier_store(), has_trigger)


def check_receipt_from_copy_of_earlier_store_without_record(has_trigger: bool) -> None:
    """The same holds for a gateway that has lost its record of that store."""
    gateway = start_on_earlier_store()
    gateway.stop_process()
    run_shell("rm */upload-store")
    assert_copy_refused(gateway, has_trigger)


def start_on_earlier_store() -> Daemon:
    gateway = start_on_fuse()
    gateway.stop_process()
    for path in (Path("store/.trenza/store.json"), *Path().glob("*/upload-store")):
        content = json.loads(path.read_text())
        del content["origin_time"]
        path.write_text(json.dumps(content))
    run_shell("rm -r store/.trenza/origin")
    gateway.start_process()
    require_receipt("upgraded")
    return gateway


def check_store_on_fuse_after_backup_and_remount(has_trigger: bool) -> None:
    """Hard links, a cleanup job and a new mount leave the original valid, also for a gateway without a record."""
    gateway = start_on_fuse()
    gateway.stop_process()
    if has_trigger:
        run_shell(
            "cp -al store/.trenza store/.backup; find store -mindepth 1 -type d -empty -delete; rm */upload-store"
        )
    run_shell("umount store; lowntfs-3g old.img store")
    gateway.start_process()
    path = spool_file("second")
    assert wait_until(lambda: not path.exists(), 30), "the original gives no receipt"


def assert_copy_refused(gateway: Daemon, has_trigger: bool) -> None:
    id_path = Path("store/.trenza/store.json")
    gateway.stop_process()
    inodes = {path: path.stat().st_ino for path in Path("store").rglob("*")}
    run_shell("cp -a store backup; umount store")
    mount_new_disk("new.img")
    # A new file system numbers its files in the order of their creation.
    paths = [path for path in inodes if path.parts[1] == ".trenza"]
    for index, path in enumerate(sorted(paths, key=inodes.__getitem__)):
        for attempt in range(100):
            source = Path("backup", *path.parts[1:])
            run_shell(f"mkdir {path}" if source.is_dir() else f"cp {source} {path}")
            if path.stat().st_ino >= inodes[path] + (not has_trigger):
                break
            path.rename(f"store/unused-{index}-{attempt}")
    if (id_path.stat().st_ino == inodes[id_path]) != has_trigger:
        raise SetupError(f"the ID file has the inode {id_path.stat().st_ino}: {inodes}")
    gateway.start_process()
    assert_no_receipt(gateway, "the unfinished copy has given a receipt")
