#include "support/engine_test.h"
#include "support/lossy_network.h"

namespace hitless::sctp::testing {
namespace {

// The payload protocol identifier numbers the messages.
void ExpectExactlyOnceInStreamOrder(const std::vector<Message>& sent, const std::vector<Message>& received) {
  ASSERT_EQ(received.size(), sent.size());
  std::vector<bool> seen(sent.size());
  std::map<uint16_t, uint32_t> latest;
  for (const Message& message : received) {
    const uint32_t number = message.payload_protocol;
    ASSERT_TRUE(message == sent.at(number) && !seen[number]);
    seen[number] = true;
    if (message.unordered) continue;
    ASSERT_GE(number, std::exchange(latest[message.stream], number));
  }
}

void Disturb(LossyNetwork& network, Gateway& end) {
  if (network.Draw(300) == 0) end.HandOver();
  if (network.Draw(1000) == 0) end.StopReading();
  if (network.Draw(200) == 0) end.ResumeReading();
}

class Network : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, Network, ::testing::Range<uint64_t>(0, 40));

TEST_P(Network, EverythingArrivesOnceThroughLossHandoversAndShutdown) {
  LossyNetwork network(GetParam(), 1);
  network.loss_percent = GetParam() % 4 * 3;
  const size_t largest = GetParam() % 5 == 0 ? kMaxMessageSize : 20'000;
  const auto is_down = [&](size_t end) { return !network.ends[end]->inbox().downs.empty(); };
  for (int step = 0; !is_down(0) || !is_down(1); ++step) {
    ASSERT_LT(step, 300'000);
    for (const auto& end : network.ends) {
      if (!end->inbox().ups.empty()) {
        const AssociationId id = end->inbox().ups[0].id;
        if (network.Draw(2) == 0) network.SendSomething(*end, id, largest);
        if (step > 3000 && network.Draw(100) == 0) end->engine().Shutdown(id);
      }
      Disturb(network, *end);
    }
    network.Step();
  }
  for (const size_t end : {0, 1}) {
    const Inbox& inbox = network.ends[end]->inbox();
    EXPECT_EQ(inbox.downs[0], (Inbox::Down{inbox.ups[0].id, CloseReason::kShutdown, false}));
    EXPECT_EQ(inbox.confirmed.value, network.accepted[end].size());
    ExpectExactlyOnceInStreamOrder(network.accepted[1 - end], inbox.messages);
  }
}

}  // namespace
}  // namespace hitless::sctp::testing
