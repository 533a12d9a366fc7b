"""Queries for the decisions in the log of AS64500, in the deployment of repo_deployment.py."""
from repo_deployment import *


def read_rows(deployment, *arguments, hosts=(10,)):
    return json.loads(deployment.run_as_member(64500, *arguments, "--json", hosts=hosts).stdout) or []


def has_roa(deployment, prefix, hosts=(10,)):
    return any(row["prefix"] == prefix for row in read_rows(deployment, "roa", "list", hosts=hosts))


def is_enrolled(deployment, router):
    """`rollover status` still lists a router for some time after its decommissioning, so the ledger decides."""
    entries = require_condition("the ledger", lambda: deployment.read_ledger("repo1"), 20)
    kinds = [entry["kind"] for entry in entries if entry.get("router") == router and entry["kind"].endswith("commissioned")]
    is_listed = any(row["router"] == router for row in read_rows(deployment, "rollover", "status"))
    return is_listed and not (kinds and kinds[-1].endswith("decommissioned"))


def find_active_ski(deployment, router):
    return next((key["ski"] for key in read_rows(deployment, "key", "list") if key["router"] == router and key["state"] == "active"), None)


def append_config(deployment, node, text):
    path = deployment.directory / f"{node}.toml"
    path.write_text(path.read_text() + text)


def start_single_member(deployment):
    deployment.start_federation()
    deployment.start_member(64500, "10.0.0.0/8", "umea", 64501)
    deployment.run_as_member(64500, "health", "--wait", "40s")
    require_condition("an active key of umea", lambda: find_active_ski(deployment, "umea"), 60)


def start_holder_cache(deployment):
    """Start a cache of the federation, which holds a copy of every log."""
    deployment.run_command("tls", "issue", "federation", "cache", "cache1", "--output", "federation/tls/cache1")
    (deployment.directory / "federation/cache1.toml").write_text(
        f'cycle = "{deployment.cycle}"\ntal_file = "pathseal.tal"\nrepository = {deployment.format_repository()}\nlisten = "127.0.1.21:3324"\n'
        f'data_directory = "data/cache1"\napi_listen = "127.0.1.21:{PORT}"\n{format_tls("cache1")}\n')
    deployment.start_daemon("cache", "federation/cache1")
    deployment.run_as_federation("health", "--wait", "40s", servers=f"127.0.1.21:{PORT}")
