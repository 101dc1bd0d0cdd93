#: debian = ["jags"]
#: mask = ['^Welcome to JAGS.*']
echo 'model { for (i in 1:200) { y[i] ~ dt(a + b * i, tau, 4) } a ~ dnorm(0, .01); b ~ dnorm(0, .01); tau ~ dgamma(1, 1) }' >model.bug
echo "y <- c($(seq 200 | awk '{ print $1 / 10 + sin($1 * $1) }' | paste -sd,))" >data.R
printf '".RNG.name" <- "base::Mersenne-Twister"\n".RNG.seed" <- 1\n' >seed.R
printf '%s\n' 'model in model.bug' 'data in data.R' compile 'parameters in seed.R' initialize 'update 1000' \
    'monitor a' 'monitor b' 'update 170000' 'coda *' >run.jags
jags run.jags
