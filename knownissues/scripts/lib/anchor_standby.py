"""A standby trust anchor for repo_deployment, and a CA key rollover of AS64501 that only the standby remembers."""

import shutil
import time

from repo_deployment import require_condition

STANDBY_ADDRESS = "127.0.1.11:8443"


def start_standby(deployment):
    standby = deployment.directory / "standby"
    shutil.copytree(deployment.directory / "federation", standby, ignore=shutil.ignore_patterns("data", "*.log", ".*"))
    (standby / "ca.toml").write_text((standby / "ca.toml").read_text().replace("127.0.1.10:8443", STANDBY_ADDRESS))
    deployment.start_daemon("ca", "standby/ca")
    deployment.run_as_federation("health", "--wait", "40s", servers=STANDBY_ADDRESS)


def wait_for_active_standby(deployment):
    require_condition("the standby's takeover", lambda: " active " in deployment.run_as_federation(
        "ca", "status", servers=STANDBY_ADDRESS, is_required=False).stdout, 90)


def read_member_key(deployment):
    return (deployment.directory / "as64501/rpki-key.pem").read_text()


def is_member_route_valid(deployment):
    return "* valid" in deployment.show_route(64500, "umea", "203.0.113.0/24")


def lose_rollover(deployment, is_seen_by_standby):
    """Restore the repository and the active trust anchor from before the member's second rollover. The standby stays down.

    Return the key of that rollover.
    """
    deployment.start_guide_deployment()
    deployment.run_as_member(64501, "ca", "rollover", "--wait")
    start_standby(deployment)
    deployment.run_command("ca", "backup", "anchor-backup", "--config", "federation/ca.toml")
    deployment.back_up_replica("repo1", "replica-backup")
    certified_key = read_member_key(deployment)
    if not is_seen_by_standby:
        deployment.stop_daemon("standby/ca")
    deployment.run_as_member(64501, "ca", "rollover", "--wait")
    lost_key = read_member_key(deployment)
    time.sleep(5)  # The standby stores the certificate.
    for node in ("standby/ca", "federation/ca", *(f"federation/{name}" for name in deployment.replicas)):
        deployment.stop_daemon(node)
    for path in ("members", "data/ca"):
        shutil.rmtree(deployment.directory / "federation" / path)
    for path in ("rpki-key.pem", "rpki-cert.pem", "pathseal.tal", "tls-authority.json"):
        (deployment.directory / "federation" / path).unlink()
    deployment.run_command("ca", "restore", "anchor-backup", "--config", "federation/ca.toml")
    deployment.start_daemon("ca", "federation/ca")
    deployment.recover_from_backup("replica-backup")
    require_condition("the member's return to the certified key", lambda: read_member_key(deployment) == certified_key, 60)
    deployment.wait_for_valid_routes()
    return lost_key
