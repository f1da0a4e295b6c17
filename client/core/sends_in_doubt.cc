#include "core/sends_in_doubt.h"

namespace hitless::client {

void SendsInDoubt::Add(const Lineage& lineage, mailbox::InstanceId instance, std::vector<Send> sends) {
  if (!sends.empty()) batches_.push_back({lineage, instance, std::move(sends)});
}

void SendsInDoubt::OnAnswer(const frame::Kept& answer) {
  for (Batch& batch : std::exchange(batches_, {})) {
    if (!Decide(batch, answer)) batches_.push_back(std::move(batch));
  }
}

bool SendsInDoubt::Decide(Batch& batch, const frame::Kept& answer) {
  const auto sealed = std::ranges::find_if(answer.lineages, [&](const mailbox::KeptLineage& kept) {
    return kept.is_sealed && kept.lineage == batch.lineage;
  });
  if (sealed == answer.lineages.end() && !answer.is_final) return false;
  const auto* const owner = sealed == answer.lineages.end() ? nullptr : sealed->owners.Find(batch.instance);
  for (Send& send : batch.sends) {
    if (owner == nullptr || send.request > owner->last_request)
      inbox_.ReturnInDoubt(batch.lineage, std::move(send.notice));
  }
  return true;
}

}  // namespace hitless::client
