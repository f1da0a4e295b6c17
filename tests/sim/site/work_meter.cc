#include "site/work_meter.h"

namespace hitless::sim {
namespace {

constexpr Duration kPerFact = 300ns;
constexpr Duration kPerLoggedByte = 1ns;
constexpr Duration kPerAllocatorCall = 150ns;  // with the work on the item that it is for

uint64_t allocator_calls = 0;
int exemptions = 0;

}  // namespace

WorkMeter::Exemption::Exemption() { ++exemptions; }
WorkMeter::Exemption::~Exemption() { --exemptions; }

WorkMeter::Reading WorkMeter::Read(const node::Node& node) {
  const node::Counters& counters = node.counters();
  return {&node.store(), node.store().table().touch_count(), counters.link_bytes + counters.wal_bytes, allocator_calls};
}

WorkMeter::Work WorkMeter::End(const node::Node& node) const {
  const Reading after = Read(node);
  const uint64_t facts = after.store == before_.store ? after.facts - std::min(after.facts, before_.facts) : 0;
  const Duration logging = facts * kPerFact + (after.logged_bytes - before_.logged_bytes) * kPerLoggedByte;
  return {.all = logging + (after.allocator_calls - before_.allocator_calls) * kPerAllocatorCall,
          .repeatable = logging};
}

// The linker sends `new` and the sized `delete` through these.
void* RealNew(size_t size) asm("__real__Znwm");
void* CountedNew(size_t size) asm("__wrap__Znwm");
void* CountedNew(size_t size) {
  allocator_calls += exemptions == 0;
  return RealNew(size);
}

void RealDelete(void* block, size_t size) asm("__real__ZdlPvm");
void CountedDelete(void* block, size_t size) asm("__wrap__ZdlPvm");
void CountedDelete(void* block, size_t size) {
  allocator_calls += exemptions == 0;
  RealDelete(block, size);
}

}  // namespace hitless::sim
