import itertools
import re

import promtool
import shipped

_COLUMNS = 24  # Of Grafana's grid.


def test_every_query_finds_something_in_a_real_scrape(scrapes, tmp_path):
    found = {f"group({target['expr']})": ["{}"] for target in shipped.dashboard_targets()}
    assert len(found) > 20
    promtool.expect(tmp_path, promtool.series_of(scrapes), found)


def test_every_label_in_a_legend_survives_its_query(scrapes, tmp_path):
    found = {
        f'group by (has) (label_replace({target["expr"]}, "has", "it", "{label}", ".+"))': ['{has="it"}']
        for target in shipped.dashboard_targets()
        for label in re.findall(r"{{(\w+)}}", target.get("legendFormat", ""))
    }
    assert len(found) > 20
    promtool.expect(tmp_path, promtool.series_of(scrapes), found)


def test_panels_fill_the_grid_and_none_covers_another():
    cells = sorted(
        cell
        for place in (panel["gridPos"] for panel in shipped.dashboard_panels())
        for cell in itertools.product(
            range(place["y"], place["y"] + place["h"]), range(place["x"], place["x"] + place["w"])
        )
    )
    assert cells == list(itertools.product(range(len(cells) // _COLUMNS), range(_COLUMNS)))
