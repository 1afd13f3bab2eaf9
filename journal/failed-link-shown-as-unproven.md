# A failed link shown as `unproven`

## Who found it, and how it showed

The test of the getting-started guide failed once on an overloaded machine: the status showed the black-holed link as `unproven`, where the guide says `failed`.
The manual gives `unproven` as the sign of a routing mistake. A directed test then showed the state for as long as the outage lasted.

## Cause

The transport keeps a link's health for each gateway, and the status describes an interface by the entry in use. After a move to a gateway that the link had never reached, that entry was new, and only an answer ends `unproven`.

## Fix

The agent remembers for each link that it has failed, until it answers or its interface goes down. The packet path is unchanged.
After an outage of every gateway, a working link therefore stays `failed` until the next gateway answers, one round trip later.

## Test

`a_link_stays_failed_after_a_move_to_a_gateway_that_it_never_reached` fails without the fix.
