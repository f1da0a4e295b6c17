from hitless_drill.modes.soak import judge_growth


def test_steady_growth_fails_the_soak():
    assert judge_growth("a", [50 + 0.2 * fault for fault in range(250)])[1]


def test_warming_up_and_single_peaks_do_not():
    samples = [min(20 + fault, 70) + (100 if fault % 10 == 0 else 0) for fault in range(250)]
    assert not judge_growth("a", samples)[1]
