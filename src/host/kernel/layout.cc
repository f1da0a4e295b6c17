#include "host/kernel/layout.h"

#include <algorithm>

#include "base/assert.h"

#include "host/kernel/interface.h"

namespace hitless::host::kernel {

size_t CounterpartOf(const Config& config, size_t index) {
  const std::vector<IpNetwork>& own = config.service[Index(config.side)];
  const std::vector<IpNetwork>& mate = config.service[Index(Other(config.side))];
  const IpAddress& address = mate[index].address;
  const auto is_alike = [&](const IpNetwork& each) { return each.address.family() == address.family(); };
  std::vector<size_t> alike;
  for (size_t each = 0; each < own.size(); ++each) {
    if (own[each].Contains(address)) return each;
    if (is_alike(own[each])) alike.push_back(each);
  }
  HITLESS_ASSERT(!alike.empty());
  const auto place = static_cast<size_t>(std::count_if(mate.begin(), mate.begin() + index, is_alike));
  return alike[place % alike.size()];
}

std::vector<Layout> LayOut(const Config& config) {
  std::vector<Layout> layouts;
  if (config.interfaces.empty()) return layouts;
  const std::vector<IpNetwork>& own = config.service[Index(config.side)];
  const std::vector<IpNetwork>& mate = config.service[Index(Other(config.side))];
  HITLESS_ASSERT(config.interfaces.size() == own.size());
  const auto layout_with = [&](size_t own_index) -> Layout& {
    const std::string& name = config.interfaces[own_index];
    const auto found =
        std::find_if(layouts.begin(), layouts.end(), [&](const Layout& each) { return each.interface == name; });
    return found != layouts.end() ? *found : layouts.emplace_back(Layout{.interface = name});
  };
  for (size_t index = 0; index < own.size(); ++index)
    layout_with(index).service[Index(config.side)].push_back(own[index]);
  for (size_t index = 0; index < mate.size(); ++index) {
    const size_t counterpart = CounterpartOf(config, index);
    Layout& layout = layout_with(counterpart);
    layout.service[Index(Other(config.side))].push_back(mate[index]);
    if (own[counterpart].Contains(mate[index].address)) layout.mate_on_segment.push_back(mate[index].address);
  }
  return layouts;
}

int VrfOf(const Config& config, const IpAddress& address) {
  if (config.interfaces.empty()) return 0;
  std::string name = config.interfaces.front();
  for (const Layout& layout : LayOut(config)) {
    for (const std::vector<IpNetwork>& networks : layout.service) {
      if (std::ranges::count(networks, address, &IpNetwork::address) > 0) name = layout.interface;
    }
  }
  absl::StatusOr<Interface> interface = Interface::Open(name);
  return interface.ok() ? interface->Vrf() : 0;
}

}  // namespace hitless::host::kernel
