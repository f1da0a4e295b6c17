"""examples/relay.cc, as four workers behind a real pair."""

import relay_trial


def test_each_open_request_is_answered_once_through_kills_of_workers_and_gateways(make_site):
    found = relay_trial.run(make_site(steering="adoption"), clients=50, rate=2000, held=6000, seed=1, pause=0.5)
    assert found["answered"] == found["requests"]
    assert (found["repeated"], found["wrong"], found["downs"], found["left_open"]) == (0, 0, 0, 0)
    assert found["fewest_open"] >= 6000
