import promtool
import shipped


def test_every_query_finds_something_in_a_real_scrape(scrapes, tmp_path):
    found = {f"group({query})": ["{}"] for query in shipped.dashboard_queries()}
    assert len(found) > 20
    promtool.expect(tmp_path, promtool.series_of(scrapes), found)
