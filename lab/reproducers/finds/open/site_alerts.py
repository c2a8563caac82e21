"""Scrapes a site, and has `promtool` evaluate deploy/alerts.yml on the samples."""

import json
import os
import re
from pathlib import Path

from site_rig import run

STEP, MINUTE = 5, 12
JOBS = {"m": "stonework-manager", "s": "stonework-server", "g": "stonework-gateway"}


def scrape(c):
    samples = {}
    for node in c.ports:
        labels = f'job="{JOBS[node[0]]}",instance="{node}"'
        metrics = c.metrics(node)
        samples[f"up{{{labels}}}"] = int(not metrics.pop("error", None))
        for series, value in metrics.items():
            name, _, rest = series.partition("{")
            samples[f"stonework_{name}{{{labels}{',' + rest if rest else '}'}"] = value
    return samples


def repeat(series, values):
    """Adds the last minute 119 times more. Counters go on rising as they did in it."""
    is_counter = re.match(r"\w+_(total|bucket|sum|count)\{", series)
    gain = (values[-1] or 0) - (values[-1 - MINUTE] or 0) if is_counter else 0
    last = values[-MINUTE:]
    return values + [None if it is None else it + gain * n for n in range(1, 120) for it in last]


def alerts(c, scrapes, repeats=True):
    """The names of the alerts that fire at any time."""
    rules = os.path.abspath(os.path.join(os.path.dirname(__file__), "../../../../deploy/alerts.yml"))
    wanted = tuple(it + "{" for it in re.findall(r"\b(stonework_\w+|up)\b", Path(rules).read_text()))
    inputs = []
    for series in {it for samples in scrapes for it in samples if it.startswith(wanted)}:
        values = [it.get(series) for it in scrapes]
        values = repeat(series, values) if repeats else values
        inputs.append({"series": series, "values": " ".join("stale" if it is None else f"{it:f}" for it in values)})
    query = {"expr": 'count by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1d]))',
             "eval_time": f"{STEP * (len(values) - 1)}s", "exp_samples": []}
    test = {"interval": f"{STEP}s", "input_series": inputs, "promql_expr_test": [query]}
    Path(f"{c.d}/test.yml").write_text(json.dumps({"rule_files": [rules], "evaluation_interval": "15s", "tests": [test]}))
    result = run("promtool", "test", "rules", f"{c.d}/test.yml", check=False)
    fired = sorted(set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)))
    assert fired or not result.returncode, result
    return fired
