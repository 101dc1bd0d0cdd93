# Checking 0.6.0

The checks shared one machine of 32 cores, each on a few cores of its own. Each section names the commit that it ran.

## The promises

## The procedures and the upgrade

## The scripts of known bugs, unchanged programs and random states

## The fault simulation

## A researcher's campaigns

## Desktops and keys
