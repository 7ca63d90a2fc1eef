package dev.switchyard.core.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchyard.core.control.cluster.Member;
import org.junit.jupiter.api.Test;

class AddressesTest {
    private final Rig rig = new Rig(Rig.members(5, 0), 5);

    @Test
    void twoNodesThatReturnAtEachOthersAddressAreBothSeated() {
        Member third = at("n3", rig.nodes.get("n4"));
        Member fourth = at("n4", rig.nodes.get("n3"));
        rig.nodes.put("n3", third);
        rig.nodes.put("n4", fourth);
        rig.run(10);

        assertThat(rig.state.roster().members()).contains(third, fourth);
    }

    @Test
    void theAddressOfANodeThatIsOnlyDownStaysItsOwn() {
        Member seated = rig.nodes.get("n3");
        rig.nodes.put("n3", at("n3", rig.nodes.get("n4")));
        rig.down.add("n4");
        rig.run(10);

        assertThat(rig.state.roster().members()).contains(seated);
    }

    private static Member at(String name, Member place) {
        return new Member(name, place.host(), place.port(), place.zone());
    }
}
