"""Predicted finishes and limits on the work that a run misses."""

from support.scenarios import known_issue, run_disabled_simulator_test


@known_issue("promise-77")
def test_forecast_of_an_unsplit_night_is_within_ten_percent() -> None:
    run_disabled_simulator_test(
        "NightTest.DISABLED_ForecastOfAnUnsplitNightWithIdleSlotsIsWithin10Percent",
        "the forecast is late",
    )


@known_issue("promise-110")
def test_later_loss_of_accuracy_stays_within_the_work_limit() -> None:
    run_disabled_simulator_test(
        "SingleSweepTest.DISABLED_LaterLossOfAccuracyStaysWithinWorkLimit",
        "W exceeds max_work_ratio",
        program="scheme_test",
    )
