#include "pair/spare.h"

#include <gtest/gtest.h>

namespace hitless::pair {
namespace {

constexpr uint64_t kStore = 7;

// A spare that watches two pairs, each with a lone primary on side A.
class SpareSearch : public testing::Test {
 protected:
  static Reading Offer() { return {kStore, 1, Record{.arbiter = kStore, .holders = {.vacant = true}}}; }

  // A poll's time passes, in which the arbiter answers every request but swaps that are `lost`.
  void Poll(bool lost = false) {
    now_ += 1s;
    while (const auto asked = spare_.PollRequest(now_)) {
      Reading& held = arbiter_[asked->pair];
      if (const auto& replacement = asked->request.replacement) {
        claims_.push_back(asked->pair);
        if (lost) continue;
        if (asked->request.expected.revision == held.revision) held = {kStore, held.revision + 1, replacement};
      }
      spare_.OnReply(now_, asked->pair, {asked->request.id, held});
    }
  }
  void Renew(size_t pair) { ++arbiter_.at(pair).revision; }

  const Spare::Candidate candidate_ = {{"spare", "spare"}, 1s, 250ms, 15s};
  Spare spare_{{candidate_, candidate_}};
  std::array<Reading, 2> arbiter_ = {Offer(), Offer()};
  std::vector<size_t> claims_;
  Instant now_;
};

TEST_F(SpareSearch, IsNotWastedOnAPrimaryThatHasDied) {
  Poll();
  Poll();
  EXPECT_TRUE(claims_.empty());
  Renew(1);
  Poll();
  ASSERT_TRUE(spare_.place());
  EXPECT_EQ(spare_.place()->pair, 1);
  EXPECT_EQ(arbiter_[1].record->holders, (Holders{{"", "spare"}}));
}

TEST_F(SpareSearch, LeavesASideThatItIsTooOldForToOthers) {
  arbiter_[0].record->holders.needed = {FormatLevel{static_cast<uint8_t>(kLatestFormat) + 1}};
  arbiter_[1].record->holders.needed = {kLatestFormat};
  Poll();
  Renew(0);
  Poll();
  EXPECT_TRUE(claims_.empty());
  Renew(1);
  Poll();
  EXPECT_EQ(claims_, std::vector<size_t>{1});
}

TEST_F(SpareSearch, HeedsAnOfferInAStoreThatHasGoneBackInTime) {
  arbiter_[1] = {kStore, 500, Record{.arbiter = kStore}};
  Poll();
  arbiter_[1] = Offer();
  Poll();
  EXPECT_TRUE(claims_.empty()) << "nothing shows that its primary lives";
  Renew(1);
  Poll();
  EXPECT_TRUE(spare_.place());
}

TEST_F(SpareSearch, TakesNoLateAnswerForAStoreThatHasGoneBackInTime) {
  const auto late = spare_.PollRequest(now_);
  arbiter_[0] = {kStore, 500, Record{.arbiter = kStore}};
  Poll();
  const Reading former{kStore, 1, Record{.arbiter = kStore, .holders = {{"", "spare"}}}};
  spare_.OnReply(now_, 0, {late->request.id, former});
  EXPECT_FALSE(spare_.place());
}

TEST_F(SpareSearch, AsksASilentArbiterLittleAndInTurnAndGoesOnReadingOneThatAnswers) {
  spare_ = Spare(std::vector(301, candidate_));
  std::vector<int> asked(301);
  for (int second = 0; second < 40; ++second) {
    now_ += 1s;
    int unanswered = 0;
    while (const auto request = spare_.PollRequest(now_)) {
      ++asked[request->pair];
      request->pair == 0 ? spare_.OnReply(now_, 0, {request->request.id, Offer()}) : void(++unanswered);
    }
    EXPECT_EQ(unanswered, 8);
    EXPECT_EQ(spare_.deadline(), now_ + 1s);
  }
  EXPECT_EQ(asked[0], 40);
  EXPECT_EQ(std::ranges::count(asked, 0), 0);
}

TEST_F(SpareSearch, ClaimsNothingElseUntilALostClaimCanNoLongerLand) {
  Poll();
  Renew(0);
  for (int round = 0; round < 3; ++round) {
    Renew(1);
    Poll(/*lost=*/true);
  }
  EXPECT_EQ(claims_, (std::vector<size_t>{0, 0, 0}));

  arbiter_[0] = {kStore, 9, Record{.arbiter = kStore, .holders = {{"", "rival"}}}};
  Renew(1);
  Poll();
  ASSERT_TRUE(spare_.place());
  EXPECT_EQ(spare_.place()->pair, 1);
}

TEST_F(SpareSearch, ClaimsNoSecondSideAfterARestartWithAClaimOnItsWay) {
  std::optional<Spare::Claim> on_disk;
  const auto note = [&](Side, const Spare::Claim& claim) { return (on_disk = claim).has_value(); };
  spare_ = Spare({candidate_, candidate_}, note);
  Poll();
  Renew(0);
  Poll(/*lost=*/true);
  ASSERT_EQ(claims_, std::vector<size_t>{0});
  spare_ = Spare({candidate_, candidate_}, note, on_disk);
  Poll();
  Renew(1);
  Poll();
  EXPECT_EQ(arbiter_[1].record->holders, Offer().record->holders) << "the first claim may yet land";
}

TEST_F(SpareSearch, PassesOverASideThatItCouldNotServe) {
  spare_ = Spare({candidate_, candidate_}, [](Side, const Spare::Claim& claim) { return claim.pair == 1; });
  Poll();
  Renew(0);
  Renew(1);
  Poll();
  EXPECT_EQ(claims_, std::vector<size_t>{1});
}

TEST_F(SpareSearch, GoesBackToASideThatIsItsAlready) {
  arbiter_[1].record->holders = {{"", "spare"}};
  Poll();
  ASSERT_TRUE(spare_.place());
  EXPECT_EQ(spare_.place()->side, Side::kB);
  EXPECT_TRUE(claims_.empty());
}

TEST_F(SpareSearch, OnlyTheSidesOwnMachineGoesBackWhenTheRecordStaysLost) {
  spare_ = Spare({candidate_, {{"spare", ""}, 1s, 250ms, 15s}});
  arbiter_[1].record->holders = {{"", "rival"}};
  Poll();
  arbiter_.fill({kStore + 1});
  for (int second = 1; second < 60; ++second) Poll();
  EXPECT_FALSE(spare_.place());
  Poll();
  ASSERT_TRUE(spare_.place());
  EXPECT_EQ(std::pair(spare_.place()->pair, spare_.place()->side), std::pair(size_t{1}, Side::kB));
}

TEST_F(SpareSearch, TakesASideInAStoreThatHasLostTheRecordOnlyByClaimingAFreshOffer) {
  arbiter_[0] = {kStore};
  arbiter_[1].record = {.arbiter = Record::kOfNoStore, .holders = {{"", "spare"}, true}};
  for (int second = 0; second < 60; ++second) Poll();
  EXPECT_FALSE(spare_.place());
  EXPECT_TRUE(claims_.empty());
  Renew(1);
  Poll();
  ASSERT_TRUE(spare_.place());
  EXPECT_EQ(std::pair(spare_.place()->pair, spare_.place()->side), std::pair(size_t{1}, Side::kB));
  EXPECT_TRUE(arbiter_[1].record->is_posted_offer());
  EXPECT_FALSE(arbiter_[1].record->holders.vacant);
}

TEST_F(SpareSearch, BelievesNothingOfARestoredRecord) {
  arbiter_[0].record->holders = {{"", "spare"}};
  for (Reading& each : arbiter_) each.record->arbiter = kStore + 1;
  Poll();
  Renew(1);
  Poll();
  EXPECT_FALSE(spare_.place());
  EXPECT_TRUE(claims_.empty());
}

}  // namespace
}  // namespace hitless::pair
